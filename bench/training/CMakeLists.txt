add_executable(hearsay-training EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(hearsay-training PRIVATE hearsay hearsay_spawn)

# Any change of the code relinks the program, and so replaces the whole profile.
if(HEARSAY_PROFILE STREQUAL record)
  add_custom_command(OUTPUT ${PROJECT_BINARY_DIR}/trained DEPENDS hearsay-training
    WORKING_DIRECTORY ${PROJECT_BINARY_DIR} COMMENT "Running the training load" VERBATIM
    COMMAND ${CMAKE_COMMAND} -E rm -rf counts fleets
    COMMAND hearsay-training fleets
    COMMAND ${CMAKE_COMMAND} -E rm -rf fleets
    COMMAND ${CMAKE_COMMAND} -E touch trained)
  add_custom_target(profile DEPENDS ${PROJECT_BINARY_DIR}/trained)
endif()
