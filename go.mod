module rookery

go 1.26.0
