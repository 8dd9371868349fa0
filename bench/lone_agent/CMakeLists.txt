file(GLOB sources CONFIGURE_DEPENDS *.cpp meters/*.cpp script/*.cpp)
add_executable(hearsay-lone-agent ${sources})
target_link_libraries(hearsay-lone-agent PRIVATE hearsay_bench ${CMAKE_DL_LIBS})
target_compile_definitions(hearsay-lone-agent PRIVATE HEARSAY_SOURCES="${PROJECT_SOURCE_DIR}/src/")
