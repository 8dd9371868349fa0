# The layers of src/, and the libraries that users link, which are made of the layers' objects.

find_package(PkgConfig REQUIRED)

# The soname's number. It rises when the ABI differs from a release's: tests/formats/abi.py says so.
set(hearsay_abi 6)

# Finds each pkg-config module as the target PkgConfig::<module>. Layers name their dependencies
# this way so that the installed CMake package and pkg-config files can be derived from them.
function(hearsay_require)
  foreach(module IN LISTS ARGN)
    pkg_check_modules(${module} REQUIRED IMPORTED_TARGET GLOBAL ${module})
  endforeach()
endfunction()

# Makes the static library hearsay_<folder> from all of src/<folder>. The rest are its dependencies.
function(hearsay_layer folder)
  set(layer hearsay_${folder})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${folder}/*.cpp)
  add_library(${layer} STATIC ${PROJECT_SOURCE_DIR}/src/base/error.hpp ${sources})
  set_target_properties(${layer} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(${layer} PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${layer} PUBLIC ${ARGN})
  hearsay_profile_layer(${layer})
endfunction()

# Follows the given layers' links, and splits what it finds into layers and outside libraries.
function(hearsay_follow_links layers_out outside_out)
  set(pending ${ARGN})
  set(layers "")
  set(outside "")
  while(pending)
    list(POP_FRONT pending item)
    if(item MATCHES "^::@" OR item IN_LIST layers OR item IN_LIST outside)
      continue()
    elseif(item MATCHES "^hearsay_")
      list(APPEND layers ${item})
      get_property(links TARGET ${item} PROPERTY LINK_LIBRARIES)
      list(APPEND pending ${links})
    else()
      list(APPEND outside ${item})
    endif()
  endwhile()
  set(${layers_out} ${layers} PARENT_SCOPE)
  set(${outside_out} ${outside} PARENT_SCOPE)
endfunction()

# The linker flags that stand for the given outside libraries once this project is installed.
function(hearsay_link_flags flags_out)
  set(flags "")
  foreach(library IN LISTS ARGN)
    if(library MATCHES "^PkgConfig::(.+)")
      list(APPEND flags ${${CMAKE_MATCH_1}_LDFLAGS})
    elseif(NOT library MATCHES "^(Threads::Threads|tl::expected)$")
      message(FATAL_ERROR "A layer links ${library}: find it with hearsay_require instead")
    endif()
  endforeach()
  set(${flags_out} ${flags} -lstdc++ -lm -pthread PARENT_SCOPE)
endfunction()

# Makes lib<FILE>.a and lib<FILE>.so. Hearsay::<name> is the static one in a build tree, where that
# leaves nothing to deploy, and the shared one when installed, where that needs no other -dev package.
function(hearsay_public_library name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" FILE LAYERS)
  hearsay_follow_links(layers outside ${arg_LAYERS})
  hearsay_link_flags(flags ${outside})
  list(TRANSFORM layers REPLACE "(.+)" "$<TARGET_OBJECTS:\\1>" OUTPUT_VARIABLE objects)

  set(libraries ${arg_FILE}-static)
  add_library(${arg_FILE}-static STATIC ${objects})
  add_library(Hearsay::${name} ALIAS ${arg_FILE}-static)
  add_library(Hearsay::${name}_static ALIAS ${arg_FILE}-static)
  set_target_properties(${arg_FILE}-static PROPERTIES
    EXPORT_NAME ${name}_static HEARSAY_LINK_FLAGS "${flags}")
  target_link_libraries(${arg_FILE}-static INTERFACE "$<INSTALL_INTERFACE:${flags}>")
  hearsay_keep_machine_code_only(${arg_FILE}-static)

  if(HEARSAY_INSTALL)
    list(APPEND libraries ${arg_FILE}-shared)
    add_library(${arg_FILE}-shared SHARED ${objects})
    set(exports ${PROJECT_SOURCE_DIR}/cmake/exports.map)
    # With no VERSION, the file is named by its soname, so an install replaces no other ABI's.
    set_target_properties(${arg_FILE}-shared PROPERTIES EXPORT_NAME ${name} LINK_DEPENDS ${exports}
      SOVERSION ${hearsay_abi})
    target_link_options(${arg_FILE}-shared PRIVATE
      LINKER:--version-script=${exports},--as-needed,--no-undefined)
  endif()

  foreach(library IN LISTS libraries)
    add_dependencies(${library} ${layers})
    set_target_properties(${library} PROPERTIES OUTPUT_NAME ${arg_FILE} LINKER_LANGUAGE CXX)
    target_include_directories(${library} INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
    target_compile_features(${library} INTERFACE cxx_std_20)
    target_link_libraries(${library} PUBLIC tl::expected PRIVATE "$<BUILD_INTERFACE:${outside}>")
  endforeach()
endfunction()
