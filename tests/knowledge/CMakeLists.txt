find_library(RAPIDCHECK rapidcheck REQUIRED)
include(GoogleTest)

add_executable(knowledge_test
  interned_test.cpp row_test.cpp difference_test.cpp difference_cost_test.cpp difference_golden_test.cpp
  tracked_row_test.cpp)
target_link_libraries(knowledge_test hearsay_knowledge GTest::gtest_main ${RAPIDCHECK})
gtest_discover_tests(knowledge_test DISCOVERY_MODE PRE_TEST)

if(NOT HEARSAY_SANITIZE)
  add_executable(knowledge_allocation_test allocation_test.cpp)
  target_link_libraries(knowledge_allocation_test hearsay_knowledge GTest::gtest_main ${RAPIDCHECK})
  gtest_discover_tests(knowledge_allocation_test DISCOVERY_MODE PRE_TEST)
endif()

add_subdirectory(${PROJECT_SOURCE_DIR}/bench/micro micro)
