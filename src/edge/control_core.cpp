#include "edge/control_core.h"

namespace touchline::edge {

control_core::control_core(control_context context) : context_(std::move(context)) {}

}  // namespace touchline::edge
