add_executable(formats_test
  golden.cpp disk_test.cpp log_test.cpp record_test.cpp shared_memory_test.cpp wire_test.cpp
  scripted_peer_test.cpp)
target_link_libraries(formats_test PRIVATE hearsay_protocol hearsay_client GTest::gtest_main)
target_compile_definitions(formats_test PRIVATE
  HEARSAY_GOLDEN_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/golden")
gtest_discover_tests(formats_test)

add_test(NAME formats.released COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/released.py)
add_test(NAME formats.test_released COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
  ${CMAKE_CURRENT_SOURCE_DIR}/test_released.py)

# Without the install rules there is no shared library.
if(HEARSAY_INSTALL AND NOT HEARSAY_SANITIZE)
  add_test(NAME formats.abi COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/abi.py
    $<TARGET_SONAME_FILE_NAME:hearsay-shared>)
  add_test(NAME formats.test_abi COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
    ${CMAKE_CURRENT_SOURCE_DIR}/test_abi.py)
endif()
