module firsttouch

go 1.26
