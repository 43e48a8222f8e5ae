module walsync

go 1.26
