// toml++, configured the same way wherever it is used. Header-only, so that a program that links
// the client needs no other shared library.
#pragma once

#define TOML_HEADER_ONLY 1
// A fleet file nests two tables in a line at most, and the parser recurses for each.
#define TOML_MAX_NESTED_VALUES 8
// Version 3.3 asserts that a table's name starts well, and only then checks it. A typo such as
// "[=workers]" must reach that check. With NDEBUG, the optimiser would be told to assume it.
#define TOML_ASSERT(condition) static_assert(true)
#pragma push_macro("NDEBUG")
#undef NDEBUG
#include <toml++/toml.h>
#pragma pop_macro("NDEBUG")
