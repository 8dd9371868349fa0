module hearsay

go 1.19
