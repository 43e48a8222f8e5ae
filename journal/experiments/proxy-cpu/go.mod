module proxycpu

go 1.26
