# A full-length match
