# Go's race detector cannot share a process with a sanitizer.
if(HEARSAY_SANITIZE OR CMAKE_CROSSCOMPILING)
  return()
endif()

add_test(NAME go.package WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/go
  COMMAND ${PROJECT_SOURCE_DIR}/scripts/with-go ${PROJECT_BINARY_DIR} go test -race -count=1 ./...)
set_tests_properties(go.package PROPERTIES COST 1000)
