// The native half of times.py, which runs it.
#include <iostream>

#include "bench/interfaces/probe.hpp"

int main(int argc, char** argv) {
  using namespace hearsay::bench;
  const std::vector<std::string> words(argv + 1, argv + argc);
  try {
    if (words.size() != 3 || (words[0] != "scene" && words[0] != "c++" && words[0] != "c")) {
      throw Failure("usage: interface_probe scene FLEET SEED | c++|c SCENE_JSON STREAMS_JSON");
    }
    if (words[0] == "scene") {
      play_scene(words[1], std::stoull(words[2]));
      return 0;
    }
    Probe probe(nlohmann::json::parse(words[1]), nlohmann::json::parse(words[2]));
    (words[0] == "c" ? time_c_calls : time_cpp_calls)(probe);
    std::cout << probe.times() << '\n';
  } catch (const std::exception& error) {
    std::cerr << "interface_probe: " << error.what() << '\n';
    return 1;
  }
}
