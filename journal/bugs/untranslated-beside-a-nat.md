# One border with NAT kept all untranslated connections from moving

**Found by** a tester (a model). Two borders had no NAT, and a spare had. When the first died, its connection was reset after 34 s.

**Cause.** Whether a border may take up a connection was one flag for the district.

**Fix.** A border with no NAT takes up a connection that is sent straight to it. The phone's router sends one so when its confirmed exit had no NAT either, and is lost.

**Left.** In such a district, a connection whose exit no router remembers still cannot move, since it may be a translated one.

**Test.** `test_an_untranslated_connection_moves_though_another_border_has_nat`
