add_library(slow_flush MODULE EXCLUDE_FROM_ALL slow_flush.cpp)
