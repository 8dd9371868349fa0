#include "protocol/record/owner.hpp"

#include <xxhash.h>

namespace hearsay {

// A name that has retired may join again, as another worker.
Owner owner_of(const WorkerEntry& worker) {
  const std::string serial = worker.joined ? "/" + std::to_string(worker.public_id()) : "";
  const std::string text = worker.name + serial;
  return XXH3_64bits(text.data(), text.size()) | 1;
}

}  // namespace hearsay
