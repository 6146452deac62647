#include "origin/ingest/seals/marking.h"

#include "origin/metadata/match_metadata.h"
#include "pixels/mark.h"
#include "util/bytes.h"

namespace touchline::origin {
namespace {

constexpr int max_windows = 32;

mark_window& open_window(video_head& head) {
  if (head.marks_size() == max_windows) {
    head.mutable_marks()->DeleteSubrange(0, 1);
  }
  mark_window& window = *head.add_marks();
  window.set_key(util::random_bytes(pixels::mark_key_bytes));
  window.set_first(next_number(head));
  window.set_end(window.first());
  return window;
}

mark_window* running_window(video_head& head) {
  return head.marks().empty() || head.marks().rbegin()->left_ms() == 0 ? nullptr
                                                                       : &*head.mutable_marks()->rbegin();
}

}  // namespace

void mark_next(video_head& head, millis duration_ms) {
  if (mark_window* running = running_window(head)) {
    running->set_left_ms(duration_ms);
  } else if (duration_ms > 0) {
    open_window(head).set_left_ms(duration_ms);
  }
}

std::string take_mark_key(video_head& head, millis segment_ms) {
  mark_window* window = running_window(head);
  if (window == nullptr) {
    return {};
  }
  const millis left_ms = window->left_ms();
  if (head.next() - window->first() == pixels::mark_numbers) {  // within a window, a code names one segment
    window->clear_left_ms();
    window = &open_window(head);
  }
  window->set_left_ms(std::max<millis>(left_ms - segment_ms, 0));
  window->set_end(head.next() + 1);
  return window->key();
}

}  // namespace touchline::origin
