# An independent review of the packages and of large services
