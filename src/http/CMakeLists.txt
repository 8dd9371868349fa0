hearsay_require(prometheus-cpp-core zlib)

add_library(hearsay_http STATIC messages.cpp server.cpp)
target_link_libraries(hearsay_http PUBLIC hearsay_net PRIVATE PkgConfig::zlib)
# g++ lets a class have members of private types only in the file that it is asked to compile.
set_target_properties(hearsay_http PROPERTIES UNITY_BUILD OFF)

add_library(hearsay_http_metrics STATIC metrics_server.cpp worker_figures.cpp)
target_link_libraries(hearsay_http_metrics PUBLIC hearsay_http PRIVATE PkgConfig::prometheus-cpp-core)

# The page is compiled in: each file of web/ becomes an entry of dashboard.cpp's table.
set(type.html "text/html; charset=utf-8")
set(type.css "text/css; charset=utf-8")
set(type.js "text/javascript; charset=utf-8")
set(type.svg "image/svg+xml")
file(GLOB web_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
list(FILTER web_files INCLUDE REGEX "\\.(html|css|js|svg)$")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_files})
set(entries "")
foreach(path IN LISTS web_files)
  cmake_path(GET path FILENAME name)
  cmake_path(GET path EXTENSION LAST_ONLY extension)
  file(READ ${path} content)
  string(APPEND entries "{\"/${name}\", \"${type${extension}}\", R\"web_file(${content})web_file\"},\n")
endforeach()
file(CONFIGURE OUTPUT web_files.inc CONTENT "@entries@" @ONLY)

add_library(hearsay_http_dashboard STATIC
  agent_watch.cpp api.cpp api_objects.cpp dashboard.cpp stamp_history.cpp)
target_include_directories(hearsay_http_dashboard PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(hearsay_http_dashboard PUBLIC hearsay_http)

# Only the program and the tests need this one.
set_target_properties(hearsay_http_dashboard PROPERTIES EXCLUDE_FROM_ALL ON)
