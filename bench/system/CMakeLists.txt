# Small models of the system calls that the agent and the workers choose between.
pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)
add_executable(wake_model EXCLUDE_FROM_ALL wake_model.cpp)
target_link_libraries(wake_model PRIVATE hearsay_os)
add_executable(slot_model EXCLUDE_FROM_ALL slot_model.cpp)
target_link_libraries(slot_model PRIVATE hearsay_os PkgConfig::liburing)

add_executable(api_speed EXCLUDE_FROM_ALL api_speed.cpp)
target_link_libraries(api_speed PRIVATE hearsay hearsay_test_support)
add_executable(stream_speed EXCLUDE_FROM_ALL stream_speed.cpp)
target_link_libraries(stream_speed PRIVATE hearsay hearsay_test_support)
add_executable(outage_polls EXCLUDE_FROM_ALL outage_polls.cpp)
target_link_libraries(outage_polls PRIVATE hearsay hearsay_spawn hearsay_test_support)
