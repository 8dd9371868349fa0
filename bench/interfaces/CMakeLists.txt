add_executable(interface_probe EXCLUDE_FROM_ALL c_calls.cpp cpp_calls.cpp main.cpp scene.cpp)
target_link_libraries(interface_probe PRIVATE hearsay_bench hearsay_c)
