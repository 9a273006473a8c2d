# Fewer bytes on disk
