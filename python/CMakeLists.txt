# Builds the package at <build folder>/python/hearsay, where the tests import it.

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter Development.Module)

set(package ${CMAKE_CURRENT_BINARY_DIR}/hearsay)

add_library(python_native MODULE
  native/arguments.cpp native/handover.cpp native/message.cpp native/module.cpp native/values.cpp)
target_link_libraries(python_native PRIVATE Hearsay::hearsay Python3::Module)
target_link_options(python_native PRIVATE LINKER:--exclude-libs=ALL,--as-needed)
set_target_properties(python_native PROPERTIES
  OUTPUT_NAME _native PREFIX "" SUFFIX .abi3.so
  LIBRARY_OUTPUT_DIRECTORY ${package} CXX_VISIBILITY_PRESET hidden)

file(MAKE_DIRECTORY ${package})
file(GLOB old_links ${package}/*.py)
foreach(link IN LISTS old_links)
  if(NOT EXISTS ${link})
    file(REMOVE ${link})
  endif()
endforeach()
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/hearsay hearsay/*.py)
foreach(module IN LISTS modules)
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/hearsay/${module} ${package}/${module} SYMBOLIC)
endforeach()

if(HEARSAY_BUILD_TESTS)
  add_executable(c_stream bench/stream.c)
  target_link_libraries(c_stream PRIVATE Hearsay::client)
endif()
