# Link-time optimisation of the layers, guided by a profile: see journal/trained-build.md.
# `make build` first makes a build with HEARSAY_PROFILE=record, whose target `profile` runs
# bench/training. Then it gives that build's folder as HEARSAY_PROFILE to the real one.

if(HEARSAY_PROFILE AND NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  message(FATAL_ERROR "The trained build needs g++. With another compiler, use: make build-quick")
endif()

if(HEARSAY_PROFILE STREQUAL record)
  add_link_options(-fprofile-generate)
elseif(HEARSAY_PROFILE)
  # Without -fno-semantic-interposition here too, the shared libraries would lose the inlining.
  # By default only the code that makes up 99% of the training is optimised for speed.
  add_link_options(-flto=auto -fno-semantic-interposition --param=hot-bb-count-ws-permille=999)
endif()

function(hearsay_profile_layer layer)
  # Names each object's counts by its path within its build folder, which both builds share.
  set(relative -fprofile-prefix-path=${PROJECT_BINARY_DIR})
  if(HEARSAY_PROFILE STREQUAL record)
    target_compile_options(${layer} PRIVATE ${relative}
      -fprofile-generate=${PROJECT_BINARY_DIR}/counts)
  elseif(HEARSAY_PROFILE)
    # Code that the training never ran is optimised as usual, and not for size. Threads race on the
    # counters, which the correction allows for. Fat objects also serve the static libraries.
    target_compile_options(${layer} PRIVATE ${relative} -fprofile-use=${HEARSAY_PROFILE}/counts
      -fprofile-partial-training -fprofile-correction -Wno-missing-profile -flto -ffat-lto-objects)
    # New counts change the command, so that all is compiled again.
    file(TIMESTAMP ${HEARSAY_PROFILE}/trained trained_at %s)
    target_compile_definitions(${layer} PRIVATE HEARSAY_TRAINED_AT=${trained_at})
  endif()
endfunction()

# Only the very same compiler could read the intermediate code, and a linker prefers it.
function(hearsay_keep_machine_code_only archive)
  if(HEARSAY_PROFILE AND NOT HEARSAY_PROFILE STREQUAL record)
    add_custom_command(TARGET ${archive} POST_BUILD VERBATIM COMMAND ${CMAKE_OBJCOPY}
      --remove-section=.gnu.lto_* --remove-section=.gnu.debuglto_* $<TARGET_FILE:${archive}>)
  endif()
endfunction()
