// Who can put video on air through an input that waits for it at a port.
#pragma once

#include "ingest/input.h"

namespace touchline::ingest {

/// The host of the input's URL if that is a loopback address, and otherwise empty.
std::string loopback_host(const input_options& input);

/// It takes video from other hosts, and checks neither a secret nor their address.
bool takes_any_caller(const input_options& input);

}  // namespace touchline::ingest
