add_executable(log_lines_cpp EXCLUDE_FROM_ALL lines.cpp)
target_link_libraries(log_lines_cpp PRIVATE Hearsay::hearsay)
add_executable(log_lines_c EXCLUDE_FROM_ALL lines.c)
target_link_libraries(log_lines_c PRIVATE Hearsay::hearsay)
