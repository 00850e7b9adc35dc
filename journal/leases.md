# Names that do not wait for the host
