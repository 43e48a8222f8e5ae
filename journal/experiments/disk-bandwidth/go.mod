module diskbandwidth

go 1.26
