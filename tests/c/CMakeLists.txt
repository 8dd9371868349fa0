add_executable(c_api_test c_api_test.cpp)
target_link_libraries(c_api_test PRIVATE Hearsay::hearsay hearsay_test_support GTest::gtest_main)
gtest_discover_tests(c_api_test)

# The tests of Python and Go load it.
add_library(canned_answers MODULE canned_answers.cpp)
target_include_directories(canned_answers PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(canned_answers PRIVATE tl::expected)
