# Ten times Harborline
