# `make test` puts promtool there.
set(with_promtool ENVIRONMENT_MODIFICATION PATH=path_list_prepend:${PROJECT_BINARY_DIR}/tools)

add_executable(http_test server_test.cpp metrics_test.cpp dashboard_test.cpp)
target_link_libraries(http_test PRIVATE
  hearsay_http_metrics hearsay_http_dashboard PkgConfig::cpp-httplib GTest::gmock GTest::gtest_main)
target_compile_definitions(http_test PRIVATE HEARSAY_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
gtest_discover_tests(http_test TEST_PREFIX http. PROPERTIES ${with_promtool})

add_test(NAME http.alert_rules
  COMMAND env promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
set_tests_properties(http.alert_rules PROPERTIES ${with_promtool})

add_executable(fake_dashboard fake_dashboard.cpp)
target_link_libraries(fake_dashboard PRIVATE hearsay_http_dashboard)

# Debian's own Python, since its packages provide pytest and Selenium.
set(pytest /usr/bin/python3 -B -m pytest -q -p no:cacheprovider)
foreach(name page statements trouble upkeep)
  add_test(NAME http.${name} COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  set_tests_properties(http.${name} PROPERTIES
    ENVIRONMENT FAKE_DASHBOARD=$<TARGET_FILE:fake_dashboard> LABELS no_sanitizer)
endforeach()

add_executable(chatter chatter.cpp)
target_link_libraries(chatter PRIVATE hearsay_client hearsay_test_support)
add_test(NAME http.live COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/live_test.py)
set_tests_properties(http.live PROPERTIES ${with_promtool}
  ENVIRONMENT "HEARSAY=$<TARGET_FILE:hearsay_program>;CHATTER=$<TARGET_FILE:chatter>")
