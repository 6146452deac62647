#include "ingest/splice_queue.h"

#include <algorithm>
#include <utility>

namespace touchline::ingest {

using media::splice;

namespace {

bool returns_from(const splice& start, const splice& end) {
  return end.type() == splice::break_end && media::may_be_one_event(start, end) &&
         end.time_ms() > start.time_ms();
}

bool is_among(const std::vector<splice>& all, const splice& one) {
  return std::ranges::any_of(all, [&one](const splice& each) {
    return each.type() == one.type() && each.event_id() == one.event_id() && each.time_ms() == one.time_ms();
  });
}

}  // namespace

void splice_queue::add(const std::vector<splice>& splices, millis picture_ms) {
  for (splice each : splices) {
    each.set_notice_ms(each.time_ms());
    each.set_time_ms(picture_ms + each.time_ms());
    media::add_splice(pending_, each);
    // The origins may have the event from an earlier run of the command, or from a twin.
    if (each.type() == splice::cancellation && cancelled_.size() < media::max_pending_splices) {
      cancelled_.insert(each.event_id());
    }
  }
}

void splice_queue::skip(outage lost) {
  const auto moved_ms = [&lost](millis time_ms) {
    return std::max(time_ms - lost.length_ms, std::min(time_ms, lost.at_ms));
  };
  const std::vector<splice> before = std::exchange(pending_, {});
  const auto end_sooner = [&](const splice& start) {
    if (const millis end_ms = start.time_ms() + start.duration_ms();
        end_ms > lost.at_ms &&
        std::ranges::none_of(before, [&](const splice& end) { return returns_from(start, end); })) {
      splice end = start;
      end.set_type(splice::break_end);
      end.set_time_ms(moved_ms(end_ms));
      end.set_notice_ms(end.time_ms() - lost.at_ms);
      end.clear_duration_ms();
      media::add_splice(pending_, end);
    }
  };
  std::ranges::for_each(running_, end_sooner);
  for (splice each : before) {
    const auto ends_it_unseen = [&](const splice& end) {
      return returns_from(each, end) && moved_ms(end.time_ms()) == lost.at_ms;
    };
    const millis left_ms = moved_ms(each.time_ms() + each.duration_ms()) - moved_ms(each.time_ms());
    if (each.type() == splice::break_start && each.time_ms() < lost.at_ms) {
      end_sooner(each);
    } else if (each.type() == splice::break_start &&
               ((each.duration_ms() != 0 && left_ms == 0) || std::ranges::any_of(before, ends_it_unseen))) {
      continue;
    }
    each.set_duration_ms(static_cast<std::uint32_t>(left_ms));
    each.set_time_ms(moved_ms(each.time_ms()));
    media::add_splice(pending_, each);
  }
  for (splice& each : running_) {
    each.set_duration_ms(
        static_cast<std::uint32_t>(moved_ms(each.time_ms() + each.duration_ms()) - each.time_ms()));
  }
}

/// Those of the same event that still stand must follow these.
std::string splice_queue::take_cancellations(const segment_times& segment) {
  std::erase_if(announced_, [&segment](const splice& each) { return each.time_ms() < segment.start_ms; });
  for (const splice& each : announced_) {
    if (!is_among(pending_, each)) {
      cancelled_.insert(each.event_id());
    }
  }
  std::string boxes;
  for (const std::uint32_t id : std::exchange(cancelled_, {})) {
    splice cancellation;
    cancellation.set_type(splice::cancellation);
    cancellation.set_event_id(id);
    cancellation.set_time_ms(segment.start_ms - segment.zero_ms);
    boxes += media::write_cue_box(cancellation);
  }
  for (const splice& each : pending_) {
    if (!is_among(announced_, each) && announced_.size() < 2 * media::max_pending_splices) {
      announced_.push_back(each);
    }
  }
  return boxes;
}

// A box cannot be dated before the output's first frame, so of a break that began earlier it gives the rest.
std::string splice_queue::take_boxes(const segment_times& segment) {
  std::string boxes = take_cancellations(segment);
  for (splice each : pending_) {
    const millis missed_ms = std::max<millis>(segment.zero_ms - each.time_ms(), 0);
    const millis rest_ms = std::max<millis>(each.duration_ms() - missed_ms, 0);
    if (each.type() == splice::break_start && each.time_ms() < segment.start_ms) {
      media::add_splice(running_, each);
    }
    if (each.duration_ms() == 0 || rest_ms > 0) {
      each.set_time_ms(each.time_ms() + missed_ms - segment.zero_ms);
      each.set_duration_ms(static_cast<std::uint32_t>(rest_ms));
      boxes += media::write_cue_box(each);
    }
  }
  for (const splice& end : pending_) {
    // Some sources give a return an id of its own.
    if (end.type() == splice::break_end && end.time_ms() < segment.start_ms &&
        std::erase_if(running_, [&end](const splice& start) { return returns_from(start, end); }) == 0) {
      std::erase_if(running_, [&end](const splice& start) {
        return start.segmentation() == end.segmentation() && start.time_ms() < end.time_ms();
      });
    }
  }
  std::erase_if(pending_, [&segment](const splice& each) { return each.time_ms() < segment.start_ms; });
  std::erase_if(running_, [&segment](const splice& each) {
    return each.time_ms() + each.duration_ms() < segment.start_ms;
  });
  return boxes;
}

}  // namespace touchline::ingest
