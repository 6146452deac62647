add_executable(with_sparse_logs main.cpp)
