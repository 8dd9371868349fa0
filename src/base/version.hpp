#pragma once

namespace hearsay {

// This build's release, such as "0.2.0".
const char* version();

}  // namespace hearsay
