# Bugs without a test that shows them

## Not yet shown by a test
