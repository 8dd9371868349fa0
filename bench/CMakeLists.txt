file(GLOB sources CONFIGURE_DEPENDS *.cpp control/*.cpp load/*.cpp results/*.cpp run/*.cpp)
add_library(hearsay_bench STATIC ${sources})
target_include_directories(hearsay_bench PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(hearsay_bench PUBLIC hearsay hearsay_spawn)

add_subdirectory(compare)
add_subdirectory(interfaces)
