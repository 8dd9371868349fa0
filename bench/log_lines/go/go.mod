module lines

go 1.19

require hearsay v0.0.0

replace hearsay => ../../../go
