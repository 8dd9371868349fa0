add_library(slow_clocks MODULE slow_clocks.cpp)
target_link_libraries(slow_clocks PRIVATE hearsay_os ${CMAKE_DL_LIBS})
set_target_properties(slow_clocks PROPERTIES
  PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin CXX_VISIBILITY_PRESET default)
