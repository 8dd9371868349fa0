file(GLOB sources CONFIGURE_DEPENDS *.cpp control/*.cpp load/*.cpp results/*.cpp run/*.cpp)
list(FILTER sources EXCLUDE REGEX /bench/main.cpp$)
add_library(hearsay_bench STATIC ${sources})
target_include_directories(hearsay_bench PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(hearsay_bench PUBLIC hearsay hearsay_spawn)

add_executable(hearsay-bench main.cpp)
target_link_libraries(hearsay-bench PRIVATE hearsay_bench)

add_subdirectory(compare)
add_subdirectory(interfaces)
add_subdirectory(training)
# It has an `operator new` of its own, as the sanitizers do.
if(NOT HEARSAY_SANITIZE)
  add_subdirectory(lone_agent)
endif()
if(HEARSAY_BUILD_TESTS AND NOT HEARSAY_SANITIZE)
  add_subdirectory(slow_clocks)
endif()
