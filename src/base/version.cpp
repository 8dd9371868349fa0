#include "base/version.hpp"

namespace hearsay {

const char* version() { return HEARSAY_VERSION; }

}  // namespace hearsay
