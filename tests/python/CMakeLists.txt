find_program(PYTEST NAMES pytest-3 pytest REQUIRED)

set(environment PYTHONPATH=${PROJECT_BINARY_DIR}/python PYTHONDONTWRITEBYTECODE=1
  HEARSAY_PROGRAM=${PROJECT_BINARY_DIR}/bin/hearsay)
if(HEARSAY_SANITIZE MATCHES address)
  # Python itself is not instrumented, and does not free everything at exit. The sanitizer must be
  # loaded first, and must find the C++ runtime when it starts.
  list(APPEND environment LD_PRELOAD=libasan.so.8:libstdc++.so.6 ASAN_OPTIONS=detect_leaks=0
    PYTHONMALLOC=malloc)
elseif(HEARSAY_SANITIZE)
  return()
endif()

file(GLOB files CONFIGURE_DEPENDS test_*.py)
function(add_python_tests prefix)
  foreach(file IN LISTS files)
    cmake_path(GET file STEM name)
    add_test(NAME ${prefix}.${name} COMMAND ${ARGN} -q -p no:cacheprovider ${file})
    set_tests_properties(${prefix}.${name} PROPERTIES ENVIRONMENT "${environment}" COST 100)
  endforeach()
  # It starts an interpreter for each of 150 rows.
  set_tests_properties(${prefix}.test_endings PROPERTIES TIMEOUT 1800 COST 100000)
endfunction()

add_python_tests(python ${PYTEST})

# Versions of CPython differ in when signal handlers run, and in asyncio.
set(HEARSAY_MORE_PYTHONS "" CACHE STRING "Other interpreters to test with, each with pytest and gevent")
foreach(python IN LISTS HEARSAY_MORE_PYTHONS)
  execute_process(COMMAND ${python} -c "import sys; print(end='%d.%d' % sys.version_info[:2])"
    OUTPUT_VARIABLE version COMMAND_ERROR_IS_FATAL ANY)
  add_python_tests(python${version} ${python} -m pytest)
endforeach()
