// The whole C++ API.
#pragma once

#include <hearsay/agent.hpp>
#include <hearsay/observer.hpp>
#include <hearsay/stepwise.hpp>
#include <hearsay/worker.hpp>
