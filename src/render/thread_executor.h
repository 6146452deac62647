// Runs the scheduler's work on real threads, and measures the processor time that it takes.
#pragma once

#include "io/loop.h"
#include "render/render_scheduler.h"

namespace touchline::render {

executor thread_executor(io::workers& threads);

}  // namespace touchline::render
