module quorate/test/compat

go 1.26.8
