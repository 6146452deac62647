#include "manifest/periods.h"

#include <algorithm>

#include "media/fmp4.h"
#include "model/timeline.h"

namespace touchline::manifest {

millis media_start_ms(const model::seal& sealed) {
  return media::to_millis(model::presentation_time(sealed), std::max(sealed.timescale(), 1U));
}

millis media_end_ms(const model::seal& sealed) {
  return sealed.duration_ticks() == 0
             ? media_start_ms(sealed) + sealed.duration_ms()
             : std::max(media_start_ms(sealed),
                        media::to_millis(model::presentation_time(sealed) + sealed.duration_ticks(),
                                         std::max(sealed.timescale(), 1U)));
}

millis presentation_ms(const model::period& period, millis media_ms) {
  return static_cast<millis>(period.start_ms()) +
         std::max<millis>(media_ms - static_cast<millis>(period.media_start_ms()), 0);
}

model::period first_period(const model::seal& sealed) {
  model::period first;
  first.set_epoch_ms(sealed.time_ms() + sealed.date_offset_ms());
  first.set_media_start_ms(media_start_ms(sealed));
  return first;
}

model::period period_after(const model::period& last, millis media_end_ms, const model::seal& sealed) {
  model::period next = last;
  next.set_start_ms(presentation_ms(last, media_end_ms));
  next.set_media_start_ms(media_start_ms(sealed));
  return next;
}

}  // namespace touchline::manifest
