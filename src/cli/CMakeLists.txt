file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(hearsay_program ${sources})
# Each command has its own `Options` and `run`, so they cannot be compiled as one.
set_target_properties(hearsay_program PROPERTIES OUTPUT_NAME hearsay UNITY_BUILD OFF)
target_link_libraries(hearsay_program PRIVATE hearsay hearsay_spawn hearsay_http_dashboard)
