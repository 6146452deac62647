# A somewhat quicker site took 1% more viewers than its margin allows

**Found by** a model that ran the placement simulation on 300 seeds. Six failed, and CI ran eight that passed.

**Cause.** A machine took others' viewers up to the median of three windows' estimates. Two hopeful windows raised that, and whoever has been taken stays.

**Fix.** The lowest of the three counts. All 300 seeds pass.

**Test.** `moves_in_rare_orders.fill_a_somewhat_quicker_site_only_as_far_as_it_stays_on_time`, on those six.
